"""The median attenuation of the Irregular Terrain Model (Longley-Rice), version 1.2.2.

The equations are those of G. Hufford, "The ITS Irregular Terrain Model, version 1.2.2: The
Algorithm" (NTIA), in point-to-point mode. Lengths are metres, and angles are radians.

Numba's disk cache notices an edit of this file only, so no function here calls another module.
"""

import cmath
import math
from typing import NamedTuple

import numba
import numpy as np

from cellmesh.channel.draws import Floats

_compile = numba.njit(cache=True, nogil=True, error_model="numpy")

AVERAGE_GROUND_PERMITTIVITY = 15
AVERAGE_GROUND_CONDUCTIVITY_S_PER_M = 0.005
_MHZ_PER_WAVE_NUMBER = 47.7
# The scatter model's frequency gain for the scattering efficiencies 1 to 5: a / r^4 + b / r^2.
_FREQUENCY_GAIN_TERMS = np.array([[25, 80, 177, 395, 705], [24, 45, 68, 80, 105]], np.float64)


class Wave(NamedTuple):
    number: float  # 2 pi / wavelength
    ground_impedance: complex


class _Terminal(NamedTuple):
    height_m: float  # Above the ground.
    effective_height_m: float  # Above the terrain in front of it.
    horizon_m: float
    horizon_angle: float


class _Path(NamedTuple):
    first: _Terminal
    second: _Terminal
    irregularity_m: float  # The interdecile range of elevations, "delta h".
    curvature: float  # Of the effective Earth, in 1/m.
    refractivity: float
    horizons_m: float  # The sum of both horizon distances.
    smooth_horizons_m: float  # The same on a smooth Earth.
    horizon_angles: float  # The sum of both.


def create_wave(
    frequency_mhz: float,
    conductivity_s_per_m: float = AVERAGE_GROUND_CONDUCTIVITY_S_PER_M,
    is_vertical: bool = True,
) -> Wave:
    permittivity = AVERAGE_GROUND_PERMITTIVITY + 18_000j * conductivity_s_per_m / frequency_mhz
    impedance = cmath.sqrt(permittivity - 1) / (permittivity if is_vertical else 1)
    return Wave(frequency_mhz / _MHZ_PER_WAVE_NUMBER, impedance)


@_compile
def _scale_irregularity_m(path: _Path, distance_m: float) -> float:
    """Return the interdecile range that a stretch of `distance_m` has."""
    return path.irregularity_m * (1 - 0.8 * math.exp(-distance_m / 50_000))


@_compile
def _compute_roughness_m(path: _Path, distance_m: float) -> float:
    irregularity_m = _scale_irregularity_m(path, distance_m)
    return 0.78 * irregularity_m * math.exp(-0.5 * math.sqrt(math.sqrt(irregularity_m)))


@_compile
def _compute_knife_edge_db(squared_clearance: float) -> float:
    if squared_clearance < 2.4**2:
        return 6.02 + 9.11 * math.sqrt(squared_clearance) - 1.27 * squared_clearance
    return 12.953 + 10 * math.log10(squared_clearance)


@_compile
def _normalize_arc(wave: Wave, radius_m: float, length_m: float) -> tuple[float, float]:
    """Return Vogler's normalized length of an arc of the ground, and its surface admittance."""
    scale = math.pow(wave.number * radius_m, 1 / 3)
    admittance = 1 / (scale * abs(wave.ground_impedance))
    # The fit 1.607 - K is published for K up to 1. A horizon a few metres away exceeds that.
    return 151 * (1.607 - min(admittance, 1)) * scale * length_m / radius_m, admittance


@_compile
def _compute_height_gain(wave: Wave, terminal: _Terminal) -> tuple[float, float]:
    """Return the normalized arc to the terminal's horizon, and its height gain in dB."""
    radius_m = terminal.horizon_m**2 / (2 * terminal.effective_height_m)
    arc, admittance = _normalize_arc(wave, radius_m, terminal.horizon_m)
    low_gain_db = 40 * math.log10(max(arc, 1)) - 117
    if arc >= 200:
        weight = 0.0134 * arc * math.exp(-arc / 200) if arc < 2000 else 0.0
        return arc, weight * low_gain_db + (1 - weight) * _compute_distance_term_db(arc)
    if admittance < 1e-5 or arc * (-math.log10(admittance)) ** 3 > 450:
        return arc, low_gain_db
    return arc, 2.5e-5 * arc**2 / admittance + 20 * math.log10(admittance) - 15


@_compile
def _compute_distance_term_db(arc: float) -> float:
    return 0.05751 * arc - 10 * math.log10(arc)


@_compile
def _fit_diffraction_line(wave: Wave, path: _Path) -> tuple[float, float]:
    """Return (intercept_db, slope_db_per_m), through two distances well beyond the horizons.

    At each, the attenuation is a weighted mean of two knife edges and of a rounded Earth.
    """
    first, second = path.first, path.second
    first_arc, first_gain_db = _compute_height_gain(wave, first)
    second_arc, second_gain_db = _compute_height_gain(wave, second)
    heights = first.height_m * second.height_m
    roughness_m = _compute_roughness_m(path, path.smooth_horizons_m)
    clutter_db = min(15, 5 * math.log10(1 + 4.77e-4 * wave.number * heights * roughness_m))
    siting = math.sqrt((first.effective_height_m * second.effective_height_m + 10) / (heights + 10))

    def compute_attenuation_db(distance_m: float) -> float:
        angle = path.horizon_angles + distance_m * path.curvature
        gap_m = distance_m - path.horizons_m
        clearance = wave.number * angle**2 * gap_m / (4 * math.pi)
        edges_db = _compute_knife_edge_db(clearance * first.horizon_m / (gap_m + first.horizon_m))
        edges_db += _compute_knife_edge_db(
            clearance * second.horizon_m / (gap_m + second.horizon_m)
        )
        arc = first_arc + second_arc + _normalize_arc(wave, gap_m / angle, gap_m)[0]
        rounded_db = _compute_distance_term_db(arc) - first_gain_db - second_gain_db - 20
        ruggedness = min(wave.number * _scale_irregularity_m(path, distance_m), 2000 * math.pi)
        ruggedness *= siting + (path.horizons_m + path.horizon_angles / path.curvature) / distance_m
        weight = 25.1 / (25.1 + math.sqrt(ruggedness))
        return weight * rounded_db + (1 - weight) * edges_db + clutter_db

    scale_m = math.pow(wave.number * path.curvature**2, -1 / 3)
    near_m = max(path.smooth_horizons_m, path.horizons_m + 1.3787 * scale_m)
    span_m = 2.7574 * scale_m
    near_db = compute_attenuation_db(near_m)
    slope = (compute_attenuation_db(near_m + span_m) - near_db) / span_m
    return near_db - slope * near_m, slope


@_compile
def _compute_two_ray_db(wave: Wave, path: _Path, distance_m: float) -> float:
    first_m, second_m = path.first.effective_height_m, path.second.effective_height_m
    sine = (first_m + second_m) / math.sqrt(distance_m**2 + (first_m + second_m) ** 2)
    reflection = (sine - wave.ground_impedance) / (sine + wave.ground_impedance)
    reflection *= math.exp(-min(10, wave.number * _compute_roughness_m(path, distance_m) * sine))
    power = reflection.real**2 + reflection.imag**2
    if power < max(0.25, sine):
        reflection *= math.sqrt(sine / power)
    phase = 2 * wave.number * first_m * second_m / distance_m
    if phase > math.pi / 2:
        phase = math.pi - (math.pi / 2) ** 2 / phase
    field = reflection + complex(math.cos(phase), -math.sin(phase))
    return -10 * math.log10(field.real**2 + field.imag**2)


@_compile
def _compute_line_of_sight_db(
    wave: Wave, path: _Path, distance_m: float, intercept_db: float, slope: float
) -> float:
    """Evaluate a + b d + c ln(d), which joins the diffraction line at the smooth-Earth horizon."""
    end_m = path.smooth_horizons_m
    end_db = intercept_db + slope * end_m
    weight = 1 / (1 + _MHZ_PER_WAVE_NUMBER * wave.number * path.irregularity_m / max(10_000, end_m))

    def compute_rise_db(start_m: float) -> float:
        two_ray_db = _compute_two_ray_db(wave, path, start_m)
        return end_db - weight * two_ray_db - (1 - weight) * (intercept_db + slope * start_m)

    near_m = 1.908 * wave.number * path.first.effective_height_m * path.second.effective_height_m
    if intercept_db >= 0:
        near_m = min(near_m, path.horizons_m / 2)
        middle_m = 0.75 * near_m + 0.25 * path.horizons_m
    else:
        middle_m = max(-intercept_db / slope, path.horizons_m / 4)
    middle_rise_db = compute_rise_db(middle_m)
    linear, logarithmic = max(0, middle_rise_db) / (end_m - middle_m), 0.0
    if near_m < middle_m:
        rise_db, log_ratio = compute_rise_db(near_m), math.log(end_m / near_m)
        share = (middle_m - near_m) / (end_m - near_m)
        curve = (rise_db - middle_rise_db - share * rise_db) / (
            math.log(middle_m / near_m) - share * log_ratio
        )
        if intercept_db >= 0 or curve > 0:
            logarithmic = max(0, curve)
            linear = (rise_db - logarithmic * log_ratio) / (end_m - near_m)
            if linear < 0:
                linear, logarithmic = 0.0, max(0, rise_db) / log_ratio
    if linear == 0 and logarithmic == 0:
        linear = slope
    return end_db - linear * (end_m - distance_m) - logarithmic * math.log(end_m / distance_m)


@_compile
def _compute_frequency_gain_db(wave: Wave, path: _Path, distance_m: float) -> float:
    """Return the scatter model's H0, or NaN if both antennas are too low for it."""
    far, near = path.first, path.second
    if far.horizon_m < near.horizon_m:
        far, near = near, far
    angle = far.horizon_angle + near.horizon_angle + distance_m * path.curvature
    far_size = 2 * wave.number * angle * far.effective_height_m
    near_size = 2 * wave.number * angle * near.effective_height_m
    if max(far_size, near_size) < 0.2:
        return math.nan
    offset_m = far.horizon_m - near.horizon_m
    asymmetry = (distance_m - offset_m) / (distance_m + offset_m)
    crossing_m = (distance_m**2 - offset_m**2) * angle / (4 * distance_m)
    layering = 0.031 - 2.32e-3 * path.refractivity + 5.67e-6 * path.refractivity**2
    efficiency = (
        crossing_m / 1755.6 * (1 + layering * math.exp(-(min(1.7, crossing_m / 8000) ** 6)))
    )
    gain_db = 0.0
    for index in range(_FREQUENCY_GAIN_TERMS.shape[1]):  # Linear interpolation between the curves.
        weight = 1 - abs(min(max(efficiency, 1), 5) - 1 - index)
        if weight > 0:
            quartic, quadratic = _FREQUENCY_GAIN_TERMS[0, index], _FREQUENCY_GAIN_TERMS[1, index]
            for size in (far_size, near_size):
                gain_db += 5 * weight * math.log10(1 + quartic / size**4 + quadratic / size**2)
    size_ratio = min(max(near_size / far_size / asymmetry, 0.1), 10)
    correction_db = 6 * (0.6 - math.log10(max(efficiency, 1)))
    correction_db *= math.log10(max(asymmetry, 0.1)) * math.log10(size_ratio)
    gain_db = max(0, gain_db + min(gain_db, correction_db))
    if efficiency >= 1:
        return gain_db
    root = math.sqrt(2)
    limit = ((1 + root / far_size) * (1 + root / near_size)) ** 2
    limit *= (far_size + near_size) / (far_size + near_size + 2 * root)
    return efficiency * gain_db + (1 - efficiency) * 10 * math.log10(limit)


@_compile
def _compute_scatter_db(wave: Wave, path: _Path, distance_m: float) -> float:
    """Return the attenuation of forward scatter, without the frequency gain."""
    angle = path.horizon_angles + distance_m * path.curvature
    product_m = angle * distance_m
    if product_m <= 10_000:
        attenuation_db = 133.4 + 0.332e-3 * product_m - 10 * math.log10(product_m)
    elif product_m <= 70_000:
        attenuation_db = 104.6 + 0.212e-3 * product_m - 2.5 * math.log10(product_m)
    else:
        attenuation_db = 71.8 + 0.157e-3 * product_m + 5 * math.log10(product_m)
    attenuation_db += 10 * math.log10(_MHZ_PER_WAVE_NUMBER * wave.number * angle**4)
    return attenuation_db - 0.1 * (path.refractivity - 301) * math.exp(-product_m / 40_000)


@_compile
def _compute_beyond_horizon_db(
    wave: Wave, path: _Path, distance_m: float, intercept_db: float, slope: float
) -> float:
    """Follow the diffraction line up to where the flatter line of forward scatter takes over."""
    diffraction_db = intercept_db + slope * distance_m
    scale_m = math.pow(wave.number * path.curvature**2, -1 / 3)
    start_m = path.horizons_m + 0.3 * scale_m * math.log(_MHZ_PER_WAVE_NUMBER * wave.number)
    if distance_m <= start_m:
        return diffraction_db
    near_m, far_m = path.horizons_m + 200_000, path.horizons_m + 400_000
    far_gain_db = _compute_frequency_gain_db(wave, path, far_m)
    near_gain_db = _compute_frequency_gain_db(wave, path, near_m)
    if far_gain_db > 15 or near_gain_db > 15:
        near_gain_db = far_gain_db
    if math.isnan(near_gain_db):
        return diffraction_db
    near_db = _compute_scatter_db(wave, path, near_m) + near_gain_db
    far_db = _compute_scatter_db(wave, path, far_m) + far_gain_db
    scatter_slope = (far_db - near_db) / (far_m - near_m)
    crossing_m = (near_db - scatter_slope * near_m - intercept_db) / (slope - scatter_slope)
    start_m = max(start_m, path.smooth_horizons_m, crossing_m)
    return diffraction_db - (slope - scatter_slope) * max(0, distance_m - start_m)


@_compile
def _compute_climate_gain_db(wave: Wave, path: _Path, distance_m: float) -> float:
    """Return the yearly median's offset from the reference in a continental temperate climate."""
    knee_m = math.pow(575.7e12 / wave.number, 1 / 3)
    for terminal in (path.first, path.second):
        knee_m += math.sqrt(18e6 * terminal.effective_height_m)
    effective_km = 130 * min(distance_m / knee_m, 1) + max(distance_m - knee_m, 0) / 1000
    onset = (effective_km / 228.9) ** 2
    return (9.19 / (1 + ((effective_km - 205.2) / 143.6) ** 2) - 0.62) * onset / (1 + onset)


@_compile
def compute_attenuations_db(wave: Wave, geometries: Floats) -> Floats:
    """Return the median loss beyond free space for each row of `analyse_profile`; at least 0."""
    attenuations_db = np.empty(len(geometries))
    for index, row in enumerate(geometries):
        distance_m, irregularity_m, curvature, refractivity = row[0], row[1], row[2], row[3]
        first = _Terminal(row[4], row[5], row[6], row[7])
        second = _Terminal(row[8], row[9], row[10], row[11])
        horizons_m = first.horizon_m + second.horizon_m
        smooth_m = math.sqrt(2 * first.effective_height_m / curvature)
        smooth_m += math.sqrt(2 * second.effective_height_m / curvature)
        angles = max(first.horizon_angle + second.horizon_angle, -horizons_m * curvature)
        path = _Path(
            first, second, irregularity_m, curvature, refractivity, horizons_m, smooth_m, angles
        )
        intercept_db, slope = _fit_diffraction_line(wave, path)
        if distance_m < smooth_m:
            reference_db = _compute_line_of_sight_db(wave, path, distance_m, intercept_db, slope)
        else:
            reference_db = _compute_beyond_horizon_db(wave, path, distance_m, intercept_db, slope)
        median_db = max(0, reference_db) - _compute_climate_gain_db(wave, path, distance_m)
        attenuations_db[index] = math.nan if math.isnan(refractivity) else max(0, median_db)
    return attenuations_db
