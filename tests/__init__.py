"""A regular package: taky installs one named `tests`, which would shadow a namespace package."""
