# Small traps
