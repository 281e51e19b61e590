"""Phones' connections, their admission, and the seats that they hold."""
