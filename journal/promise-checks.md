# Checks of the promises

Each check is made by a model that wrote none of the code, against [the list of promises](../tests/independent/promises.md). Every node is its own process on one machine.
