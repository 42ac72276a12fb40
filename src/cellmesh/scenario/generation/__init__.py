"""The parts of the scenario generator: layout, movement and traffic."""
