"""The stated limits of a scenario. Input beyond them is refused before a run starts."""

MAX_NODE_COUNT = 1024  # Addresses have 10 bits.
MAX_NAME_SIZE_BYTES = 32  # Of a name that frames carry: a walk-in radio's.
MAX_ROSTER_NAME_SIZE_BYTES = 39  # That of Meshtastic's `User.long_name`.
MAX_CHANNEL_NAME_SIZE_BYTES = 24  # The leading "#" included.
MAX_CHANNELS_PER_NODE = 8  # With the name limits, one frame holds a walk-in radio's identity.
MAX_MESSAGE_SIZE_BYTES = 200
MAX_STATUS_SIZE_BYTES = 32
MIN_TX_POWER_DBM = -9  # The SX1262's minimum. It also applies to each frame.
MAX_TX_POWER_DBM = 36
MAX_DISTANCE_FROM_CENTRE_M = 300_000
MAX_ABSOLUTE_LATITUDE = 85  # Distances use a planar projection, which fails at the poles.
MAX_DURATION_S = 7 * 24 * 3600
MAX_TIME_S = 10**8  # Of a row. It excludes Unix timestamps.
MAX_CLOCK_STEP_S = 100 * 365 * 24 * 3600
MAX_SEED = 2**63 - 1
MAX_WAYPOINT_COUNT = 1_000_000
MAX_MESSAGE_COUNT = 200_000
MAX_EVENT_COUNT = 200_000
MAX_LINK_COUNT = MAX_NODE_COUNT * (MAX_NODE_COUNT - 1) // 2
MAX_FILE_SIZE_BYTES = 64 * 1024 * 1024  # Also of an unpacked archive.
MAX_TRACK_TABLE_SIZE_BYTES = 160 * 1024 * 1024  # `MAX_WAYPOINT_COUNT` of the longest rows.
MAX_ELEVATION_FILE_SIZE_BYTES = 128 * 1024 * 1024  # Each run's output directory gets a copy.
MAX_ELEVATION_CELL_COUNT = 64_000_000  # Four SRTM tiles of one arc second have 52 million.
ELEVATION_RANGE_M = (-500, 9000)  # Of land. A cell beyond it is a void.
MAX_WORKBOOK_XML_SIZE_BYTES = 4 * 1024 * 1024  # Reading takes about a second for each MiB.
MAX_WORKBOOK_CELL_COUNT = 500_000
