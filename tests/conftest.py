"""Python's usual thresholds spend an eighth of a large simulation on searching live objects for garbage."""

import gc

gc.set_threshold(50_000, 10, 5)


def pytest_collection_finish():
    gc.freeze()
