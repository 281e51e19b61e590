"""The operator's rules on what riders may ask. They judge only new requests, so none can stop or change a reply."""
