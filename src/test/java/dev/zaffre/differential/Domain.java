package dev.zaffre.differential;

/** The families of types whose members both engines compare and unify in the same way. */
enum Domain {
    BOOLEAN,
    INTEGER,
    DECIMAL,
    REAL,
    DOUBLE,
    TEXT,
    BINARY,
    DATE,
    TIMESTAMP
}
