# The record of 0.3 against its promises
