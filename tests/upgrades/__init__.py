"""Earlier releases, and what they stored."""
