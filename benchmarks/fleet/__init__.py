"""The parts of run_fleet.py."""
