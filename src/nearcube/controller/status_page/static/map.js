// Canvas map of cell states. The cells are scan-converted into a buffer of cell indices when the view changes;
// a state update or a click is then a lookup in that buffer, whatever the number of cells.

// In the order of the state bytes that the API returns.
export const STATES = [
  { label: "waiting for imagery", color: [240, 180, 60] },
  { label: "queued", color: [195, 204, 213] },
  { label: "running", color: [60, 140, 220] },
  { label: "done", color: [30, 155, 120] },
  { label: "failed", color: [205, 60, 50] },
];
const PALETTE = new Uint32Array(Uint8Array.from(STATES.flatMap(({ color }) => [...color, 255])).buffer);
const RADIANS_PER_DEGREE = Math.PI / 180;

/** Project (longitude, latitude) pairs around their circular mean, so that the antimeridian is seamless. */
function projectCorners(outlines) {
  let sine = 0, cosine = 0, latitudeSum = 0;
  for (let i = 0; i < outlines.length; i += 8) {
    sine += Math.sin(outlines[i] * RADIANS_PER_DEGREE);
    cosine += Math.cos(outlines[i] * RADIANS_PER_DEGREE);
    latitudeSum += outlines[i + 1];
  }
  const centralLongitude = Math.atan2(sine, cosine) / RADIANS_PER_DEGREE;
  const aspect = Math.cos((latitudeSum / (outlines.length / 8)) * RADIANS_PER_DEGREE);
  return outlines.map((value, i) => (i % 2 ? -value : (((value - centralLongitude + 540) % 360) - 180) * aspect));
}

export class CellMap {
  #corners = new Float32Array();
  #states = new Uint8Array();
  #indices = new Int32Array();
  #view = { scale: 1, x: 0, y: 0 };
  #isViewChanged = true;
  #isFrameRequested = false;

  constructor(canvas, onSelect) {
    this.canvas = canvas;
    let dragDistance = 0;
    canvas.onpointerdown = (event) => {
      dragDistance = 0;
      canvas.setPointerCapture(event.pointerId);
    };
    canvas.onpointermove = ({ buttons, movementX, movementY }) => {
      if (!buttons) return;
      dragDistance += Math.hypot(movementX, movementY);
      this.#setView(this.#view.scale, this.#view.x + movementX, this.#view.y + movementY);
    };
    canvas.onclick = ({ offsetX, offsetY }) => {
      const index = this.#indices[Math.floor(offsetY) * canvas.width + Math.floor(offsetX)];
      if (dragDistance < 4 && index >= 0) onSelect(index);
    };
    canvas.onwheel = (event) => {
      event.preventDefault();
      const { scale, x, y } = this.#view, { offsetX, offsetY } = event;
      const factor = Math.exp(-event.deltaY / 500);
      this.#setView(scale * factor, offsetX + (x - offsetX) * factor, offsetY + (y - offsetY) * factor);
    };
    canvas.ondblclick = () => this.#fitView();
    new ResizeObserver(() => this.#fitView()).observe(canvas);
  }

  /** Show the cells in `outlines`, a Float32Array of 4 corners x (longitude, latitude) for each. */
  setOutlines(outlines) {
    this.#corners = projectCorners(outlines);
    this.#fitView();
  }

  /** Colour the cells by `states`, a Uint8Array of indices into STATES. */
  setStates(states) {
    this.#states = states;
    this.#requestFrame();
  }

  #fitView() {
    const minimum = [Infinity, Infinity], maximum = [-Infinity, -Infinity];
    this.#corners.forEach((value, i) => {
      minimum[i % 2] = Math.min(minimum[i % 2], value);
      maximum[i % 2] = Math.max(maximum[i % 2], value);
    });
    const width = (this.canvas.width = this.canvas.clientWidth || 1);
    const height = (this.canvas.height = this.canvas.clientHeight || 1);
    this.#indices = new Int32Array(width * height);
    const scale = 0.95 * Math.min(width / (maximum[0] - minimum[0]), height / (maximum[1] - minimum[1]));
    const [x, y] = [width, height].map((size, axis) => (size - scale * (minimum[axis] + maximum[axis])) / 2);
    this.#setView(scale, x, y);
  }

  #setView(scale, x, y) {
    this.#view = { scale, x, y };
    this.#isViewChanged = true;
    this.#requestFrame();
  }

  #requestFrame() {
    if (!this.#isFrameRequested) requestAnimationFrame(() => this.#drawFrame());
    this.#isFrameRequested = true;
  }

  #drawFrame() {
    if (this.#isViewChanged) this.#rasterizeCells();
    this.#isViewChanged = this.#isFrameRequested = false;
    const image = new ImageData(this.canvas.width, this.canvas.height);
    const pixels = new Uint32Array(image.data.buffer), indices = this.#indices, states = this.#states;
    for (let i = 0; i < indices.length; i++) if (indices[i] >= 0) pixels[i] = PALETTE[states[indices[i]]];
    this.canvas.getContext("2d").putImageData(image, 0, 0);
  }

  #rasterizeCells() {
    const { width, height } = this.canvas, { scale, x, y } = this.#view;
    const corners = this.#corners, indices = this.#indices.fill(-1);
    const xs = new Float64Array(4), ys = new Float64Array(4);
    for (let cell = 0; cell < corners.length / 8; cell++) {
      for (let i = 0; i < 4; i++) {
        xs[i] = corners[8 * cell + 2 * i] * scale + x;
        ys[i] = corners[8 * cell + 2 * i + 1] * scale + y;
      }
      const centerX = (xs[0] + xs[2]) / 2, centerY = (ys[0] + ys[2]) / 2;
      const size = (Math.abs(xs[0] - xs[2]) + Math.abs(ys[0] - ys[2])) / 2;
      if (centerX < -size || centerX > width + size || centerY < -size || centerY > height + size) continue;
      // Large cells shrink to leave a grid line; small ones grow so that a scattered cell stays visible.
      const factor = (size > 8 ? size - 1 : Math.max(size, 2)) / size;
      for (let i = 0; i < 4; i++) {
        xs[i] = centerX + (xs[i] - centerX) * factor;
        ys[i] = centerY + (ys[i] - centerY) * factor;
      }
      const endRow = Math.min(height, Math.round(Math.max(ys[0], ys[1], ys[2], ys[3])));
      for (let row = Math.max(0, Math.round(Math.min(ys[0], ys[1], ys[2], ys[3]))); row < endRow; row++) {
        let left = width, right = 0;
        for (let i = 0, j = 3; i < 4; j = i++) {
          if (ys[i] <= row + 0.5 === ys[j] <= row + 0.5) continue;
          const crossing = xs[i] + ((row + 0.5 - ys[i]) * (xs[j] - xs[i])) / (ys[j] - ys[i]);
          left = Math.min(left, crossing);
          right = Math.max(right, crossing);
        }
        const end = row * width + Math.min(width, Math.round(right));
        for (let i = row * width + Math.max(0, Math.round(left)); i < end; i++) indices[i] = cell;
      }
    }
  }
}
