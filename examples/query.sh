#!/usr/bin/env bash
# Prints a result as CSV, page by page, with curl and jq. Usage: query.sh [http://HOST:PORT]
set -euo pipefail

queries_url="${1:-http://127.0.0.1:8470}/v1/queries"
header_file="$(mktemp)"
trap 'rm "$header_file"' EXIT

send_request() {
    # The token goes through a file descriptor, because other users can read a command line.
    curl --silent --show-error --fail-with-body --dump-header "$header_file" \
        --header @<(echo "${ZAFFRE_TOKEN:+Authorization: Bearer $ZAFFRE_TOKEN}") "$@"
}

submission='{"sql": "SELECT store_id, region FROM store WHERE store_id < ? ORDER BY 1", "parameters": [5]}'
response="$(send_request "$queries_url" --data "$submission")" || { echo "$response" >&2; exit 1; }
query_url="$queries_url/$(jq --raw-output .query_id <<<"$response")"

offset=0
until grep -qi '^Zaffre-End-Of-Results: true' "$header_file"; do
    page="$(send_request "$query_url/rows?offset=$offset&limit=2" --header 'Accept: text/csv; newline=lf' && echo .)" ||
        { echo "$page" >&2; exit 1; }
    # A page that is not complete yet has the status 202 and no row count.
    if row_count="$(grep -ioP '^Zaffre-Row-Count: \K\d+' "$header_file")"; then
        # Line breaks within quotes end no row. The first page also has a line of column names.
        line_count="$(printf '%s' "$page" | sed --null-data 's/"[^"]*"//g' | wc --lines)"
        if ((line_count != row_count + (offset == 0))); then
            echo "The page at offset $offset has $line_count lines for $row_count rows" >&2
            exit 1
        fi
        printf '%s' "${page%.}"
        offset=$((offset + row_count))
    fi
done
send_request --request DELETE "$query_url"
