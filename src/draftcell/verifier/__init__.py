"""One verifier that several worker processes share. Nothing here knows of cells, sockets or processes.

Each worker plans *slices* as if its share were a smaller verifier of its own (`shared`). The owner packs them into real
batches in the order of their arrival (`owner`), and keeps telling each worker what its share now is (`shares`).
"""
