# shellcheck shell=bash
# Sourced by the scripts in this directory. Exports JAVA_HOME as a JDK 25, or exits with instructions.

is_jdk_25() {
    [[ -x "$1/bin/java" ]] && grep -qs '^JAVA_VERSION="25[."]' "$1/release"
}

find_jdk() {
    local java_on_path candidate
    java_on_path="$(readlink -f "$(command -v java)" 2>/dev/null || true)"
    for candidate in "${JAVA_HOME:-}" "${java_on_path%/bin/java}" /usr/lib/jvm/* /usr/lib64/jvm/* /usr/java/* \
        /opt/java/* /opt/*jdk* /usr/local/*jdk* "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
        if is_jdk_25 "$candidate"; then
            echo "$candidate"
            return
        fi
    done
    echo "error: no JDK 25 found. Install one (for example 'apt install openjdk-25-jdk' or from" \
        "https://adoptium.net), or set JAVA_HOME to its directory." >&2
    return 1
}

JAVA_HOME="$(find_jdk)" || exit 1
export JAVA_HOME
