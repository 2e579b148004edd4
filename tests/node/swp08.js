/** One SW-P-08 message, in hex. @param {number[]} data */
export function framed(...data) {
  const counted = [...data, data.length];
  const body = [...counted, -counted.reduce((sum, byte) => sum + byte) & 0xff];
  const doubled = body.flatMap((byte) => (byte === 0x10 ? [byte, byte] : [byte]));
  return Buffer.from([0x10, 0x02, ...doubled, 0x10, 0x03]).toString("hex");
}

/** The data of each message in a stream. @param {string} hex */
export function unframed(hex) {
  const bytes = Buffer.from(hex, "hex");
  const messages = [];
  /** @type {number[]} */
  let body = [];
  for (let at = 0; at < bytes.length; ++at) {
    if (bytes[at] !== 0x10 || bytes[++at] === 0x10) body.push(bytes[at]);
    else if (bytes[at] === 0x02) body = [];
    else if (bytes[at] === 0x03) messages.push(Buffer.from(body.slice(0, -2)));
  }
  return messages;
}
