// An equirectangular projection around the centre of the view, in CSS pixels.

const METRES_PER_DEGREE = 111195;
const MIN_METRES_PER_PIXEL = 0.2;
const MAX_METRES_PER_PIXEL = 40000;
const MIN_FIT_METRES_PER_PIXEL = 1.5;
const FIT_MARGIN_PX = 45;
const MAX_LATITUDE = 85;

const clamp = (value, minimum, maximum) => Math.min(maximum, Math.max(minimum, value));
export const wrapLongitude = (degrees) => degrees - 360 * Math.round(degrees / 360);

export class Viewport {
  latitude = 0;
  longitude = 0;
  metresPerPixel = MAX_METRES_PER_PIXEL;
  width = 1;
  height = 1;

  get pixelsPerLatitude() {
    return METRES_PER_DEGREE / this.metresPerPixel;
  }

  get pixelsPerLongitude() {
    return this.pixelsPerLatitude * Math.cos((this.latitude * Math.PI) / 180);
  }

  projectPosition({ latitude, longitude }) {
    return {
      x: this.width / 2 + wrapLongitude(longitude - this.longitude) * this.pixelsPerLongitude,
      y: this.height / 2 - (latitude - this.latitude) * this.pixelsPerLatitude,
    };
  }

  centreOn({ latitude, longitude }) {
    this.latitude = clamp(latitude, -MAX_LATITUDE, MAX_LATITUDE);
    this.longitude = wrapLongitude(longitude);
  }

  panBy(deltaX, deltaY) {
    this.centreOn({
      latitude: this.latitude + deltaY / this.pixelsPerLatitude,
      longitude: this.longitude - deltaX / this.pixelsPerLongitude,
    });
  }

  /** Magnify by `factor`, keeping the position at (`x`, `y`) fixed. */
  zoomBy(factor, x = this.width / 2, y = this.height / 2) {
    this.panBy(this.width / 2 - x, this.height / 2 - y);
    this.metresPerPixel = clamp(
      this.metresPerPixel / factor,
      MIN_METRES_PER_PIXEL,
      MAX_METRES_PER_PIXEL,
    );
    this.panBy(x - this.width / 2, y - this.height / 2);
  }

  fitPositions(positions) {
    if (!positions.length) return;
    // Longitudes are relative to one position, so that a mesh may span the antimeridian.
    const origin = positions[0].longitude;
    const latitudes = positions.map(({ latitude }) => latitude);
    const offsets = positions.map(({ longitude }) => wrapLongitude(longitude - origin));
    const [south, north] = [Math.min(...latitudes), Math.max(...latitudes)];
    const [west, east] = [Math.min(...offsets), Math.max(...offsets)];
    this.centreOn({ latitude: (south + north) / 2, longitude: origin + (west + east) / 2 });
    const scale = Math.max(
      ((east - west) * this.pixelsPerLongitude) / Math.max(1, this.width - 2 * FIT_MARGIN_PX),
      ((north - south) * this.pixelsPerLatitude) / Math.max(1, this.height - 2 * FIT_MARGIN_PX),
    );
    this.metresPerPixel = clamp(
      this.metresPerPixel * scale,
      MIN_FIT_METRES_PER_PIXEL,
      MAX_METRES_PER_PIXEL,
    );
  }
}
