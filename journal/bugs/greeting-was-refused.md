# A chat that opened with the assistant's greeting was refused

State: fixed

Found by: a tester of the riders' gateway

Under a compulsory system prompt, such a chat got `system_turn_forbidden`. The rule finds the end of the system message by what the template writes after it, and had learned that only from chats that begin with a rider's turn.

It now learns from a greeted chat too. If a template does not put the system message first in such a chat, nothing is learned from it, since an empty frame would let a plain completion through. `tests/rules/test_system_prompt.py` shows it under five templates, and that a system turn after the greeting is still refused. It costs nothing.
