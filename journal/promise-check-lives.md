# Checking the promises after lives, senders, named answers and rests

This check is under way. [The earlier ones](promise-check.md) have their own entry.
