# Open bugs, and their tests

## What the tests cannot see
