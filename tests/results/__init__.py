"""What sweeps write, and its analysis."""
