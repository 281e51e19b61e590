"""The policies that `flow` is measured against."""
