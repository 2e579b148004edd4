/** The desk sends something at least four times a second. */
export const STALE_AFTER_MS = 1000;
const GIVE_UP_AFTER_MS = 3000;
const RETRY_AFTER_MS = 500;

/** A WebSocket to the desk that reconnects by itself, also when the old one has only fallen silent. */
export class Socket {
  /** @type {WebSocket | null} */
  #socket = null;
  #timer = 0;
  #connect;

  /**
   * @param {string} path
   * @param {string} token
   * @param {{open: () => void, message: (data: string | ArrayBuffer) => void, lost?: () => void}} events
   */
  constructor(path, token, events) {
    const lose = () => {
      this.close();
      this.#after(RETRY_AFTER_MS, this.#connect);
      events.lost?.();
    };
    this.#connect = () => {
      const socket = new WebSocket(location.origin.replace("http", "ws") + path, [
        "framelock",
        `bearer.${token}`,
      ]);
      socket.binaryType = "arraybuffer";
      socket.onopen = events.open;
      socket.onclose = lose;
      socket.onmessage = ({ data }) => {
        this.#after(GIVE_UP_AFTER_MS, lose);
        events.message(data);
      };
      this.#socket = socket;
      this.#after(GIVE_UP_AFTER_MS, lose);
    };
    this.#connect();
  }

  /** Nothing is kept for later, since a late cut is worse than none. @param {object} message */
  send(message) {
    const open = this.#socket?.readyState === WebSocket.OPEN;
    if (open) this.#socket?.send(JSON.stringify(message));
    return open;
  }

  close() {
    clearTimeout(this.#timer);
    if (this.#socket) Object.assign(this.#socket, { onmessage: null, onclose: null }).close();
    this.#socket = null;
  }

  /** @param {number} ms @param {() => void} action */
  #after(ms, action) {
    clearTimeout(this.#timer);
    this.#timer = window.setTimeout(action, ms);
  }
}
