import signal

# A shell's background job inherits an ignored SIGINT, and would pass that on to the commands that
# the tests interrupt.
signal.signal(signal.SIGINT, signal.default_int_handler)
