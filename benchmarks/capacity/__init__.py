"""The parts of server_capacity.py."""
