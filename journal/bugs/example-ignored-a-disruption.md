# The example assistant gave a train's time under a notice that there were none

State: fixed

Found by: a tester who followed the README, at 8abbf692

## How it showed

After two questions and then `/notice No trains to Watford until 18:00.`, the assistant ran the withdrawn tool. `/notice` also failed after the README's kill, and a notice with another tool ended the program.

## What caused it

The model copied the calls in its history, and the example ran any call, offered or not. It knew one server's admin port. Its test published the notice before the first question.

## The fix

A new notice begins a new conversation. The example offers only the tool that it can run, and reads calls only if it offered one. It publishes through each server in turn.

## What it cost

The assistant forgets the conversation when the notice changes.

## The test

`tests/client/test_example_assistant.py`.
