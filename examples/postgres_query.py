"""Reflects the tables with SQLAlchemy, and streams a query through a server-side cursor.

Usage: python postgres_query.py [POSTGRES_URL]. It needs the packages sqlalchemy and psycopg.
"""

import sys

import sqlalchemy


def main():
    url = sys.argv[1] if len(sys.argv) > 1 else "postgresql://zaffre@127.0.0.1:8470/zaffre"
    engine = sqlalchemy.create_engine(sqlalchemy.make_url(url).set(drivername="postgresql+psycopg"))
    metadata = sqlalchemy.MetaData()
    metadata.reflect(engine)
    store = metadata.tables["store"].columns
    query = sqlalchemy.select(store.store_id, store.store_name).where(store.store_id > 0).order_by(store.store_id)
    with engine.connect() as connection:
        for row in connection.execution_options(yield_per=2).execute(query.limit(3)):
            print(*row)


if __name__ == "__main__":
    main()
