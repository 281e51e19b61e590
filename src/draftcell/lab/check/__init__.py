"""The rules that a history is held to. They share no logic with the server that they judge."""
