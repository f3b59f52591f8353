"""Records what clients send and receive under random faults, and checks it against the promises."""
