"""What an app embeds: draft, send, resume."""
