"""The Responses API, as another spelling of a chat completion."""
