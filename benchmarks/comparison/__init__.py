"""Runs haul and the kernel's transports through the same emulated links."""
