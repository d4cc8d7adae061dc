"""Compares the rows of an engine with DuckDB's, as multisets."""
import math
from datetime import datetime
from decimal import Decimal

from pyarrow import types


def list_rows(table):
    return list(zip(*(column.to_pylist() for column in table.columns)))


def parse_time(text: str) -> datetime:
    """As in PostgreSQL, Zaffre's date_trunc of a date has a zone, which is UTC. DuckDB's has none."""
    return datetime.fromisoformat(text).replace(tzinfo=None)


def get_parser(arrow_type):
    if types.is_temporal(arrow_type):
        return parse_time
    is_number = types.is_integer(arrow_type) or types.is_decimal(arrow_type) or types.is_floating(arrow_type)
    return Decimal if is_number else str


def sort_rows(rows, schema):
    """Parses each value from its text. Floating-point columns, which may differ slightly, are the last sort keys."""
    parsers = [get_parser(field.type) for field in schema]
    key_indexes = sorted(range(len(schema)), key=lambda index: types.is_floating(schema[index].type))
    parsed_rows = [[None if value is None else parse(str(value)) for parse, value in zip(parsers, row, strict=True)] for row in rows]
    return sorted(parsed_rows, key=lambda row: [(row[index] is None, row[index]) for index in key_indexes])


def is_close(expected, actual):
    """DuckDB divides decimals in floating point, whereas the other engines round to a number of places."""
    if expected is None or actual is None:
        return False
    last_place = 10.0 ** actual.as_tuple().exponent
    return math.isclose(expected, actual, rel_tol=1e-9, abs_tol=last_place / 2)


def find_difference(expected_table, actual_rows):
    """Returns a description of the first difference, or None."""
    if len(actual_rows) != expected_table.num_rows:
        return f"expected {expected_table.num_rows} rows, got {len(actual_rows)}"
    schema = expected_table.schema
    for expected_row, actual_row in zip(sort_rows(list_rows(expected_table), schema), sort_rows(actual_rows, schema)):
        if expected_row != actual_row:
            for field, expected, actual in zip(schema, expected_row, actual_row):
                if expected != actual and not (types.is_floating(field.type) and is_close(expected, actual)):
                    return f"column {field.name}: expected {expected}, got {actual}"
    return None
