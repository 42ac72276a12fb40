"""The radio channel: airtime, mobility, propagation and reception. It never reads a payload.

docs/channel-model.md describes the model. These are its details.

- Position: Linear between waypoints, and held outside their span. A frame uses the positions at
  its first symbol.
- Distance `d`: Horizontal, at least 1 m, on an equirectangular plane around the nodes' median
  position.
- Shadowing: Gaussian in dB and equal in both directions. It is fixed for a pair of nodes in a pair
  of 250 m grid squares, so it returns when they do.

Five symbols after a frame starts, a listening node that is not locked locks on it, if it is above
sensitivity and no stronger frame has started meanwhile. The lock lasts until the frame ends or the
node stops listening, even if the frame is already lost.

The node gets the payload and the RSSI, rounded to 1 dB, at the frame's last symbol.

- One-way link block: No power passes from one node to one other. The fault search uses it.
- Stopped or paused node: It receives nothing.
- Crash during a transmission: The frame ends at once. It has interfered until then, and nobody
  receives it.

Partitions and blocks apply to frames that start at or after the change, and a new loss probability
to frames that end after it. A frame that ends exactly when another starts does not overlap it.

Each draw is a hash of the seed, the names of the nodes involved, and the time or the grid squares.
The order of calls at equal times therefore changes nothing, and removing a node with `--without`
keeps the other links, unless it moves the median position, which is rounded to 0.1°. Gaussians
have 65,536 equally likely values, within ±4.3 standard deviations.

An SNR of `links.csv` is converted with the noise floor, which is the sensitivity minus the SNR
that the modem needs. Fading and a lower transmit power still apply to such a link.

On terrain, path loss is the larger of free space and the median of point-to-point Longley-Rice:
vertical polarization, average ground (permittivity 15, 0.005 S/m), a continental temperate climate
and a sea-level refractivity of 301. Shadowing and fading apply on top.

A profile is interpolated bilinearly at the file's spacing, but at 30 to 100 m, and has at most
1,000 intervals. A node that stands still is at its exact position. While it moves, its profiles
start at the nearest 100 m mark along its track; for `millbrook` on real hills, that changes
whether 1.3% of the pairs have a link. The model is specified from 1 km and for horizons below 11°,
and is extrapolated beyond.
"""
