"""The record store: the cell records, the fleet's lineage and its erasures, in etcd or a SQLite file."""
