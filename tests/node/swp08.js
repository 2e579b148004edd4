/** One SW-P-08 message, in hex. @param {number[]} data */
export function framed(...data) {
  const counted = [...data, data.length];
  const body = [...counted, -counted.reduce((sum, byte) => sum + byte) & 0xff];
  const doubled = body.flatMap((byte) => (byte === 0x10 ? [byte, byte] : [byte]));
  return Buffer.from([0x10, 0x02, ...doubled, 0x10, 0x03]).toString("hex");
}
