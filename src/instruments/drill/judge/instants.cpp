// Check 2.
#include "drill/judge/hearing.h"

namespace framelock::drill {
namespace {

void check_picture(Hearing& hearing, const StreamKey& key, const Row& row, std::span<const Layer> layers) {
  Finding& finding = hearing.verdict.checks[kInstant];
  ++finding.checked;
  if (!row.intact) finding.fail("{} fails its checksum", hearing.place(key, row.frame));
  const Rate rate = hearing.show.rate;
  for (const Layer& layer : layers) {
    const Duration off = layer.captured - rate.capture(row.frame);
    // A camera that runs free drifts 0.7 periods from its frames, and a little more while its slip is
    // announced, but never a whole one.
    const Duration reach =
        hearing.terms.free_cameras.contains(layer.camera) ? rate.period() : rate.period() / 2;
    if (layer.number != row.frame) {
      finding.fail("{} holds frame {} of {}", hearing.place(key, row.frame), layer.number,
                   hearing.show.name_of(layer.camera));
    } else if (std::chrono::abs(off) > reach + hearing.terms.clock_tolerance) {
      finding.fail("{}: {} was captured {:+.2f} ms from that instant", hearing.place(key, row.frame),
                   hearing.show.name_of(layer.camera), to_ms(off));
    }
  }
}

}  // namespace

void check_instants(Hearing& hearing) {
  for (const auto& [key, stream] : hearing.record.streams) {
    if (key.sent()) continue;
    for (const Row& row : stream.rows) {
      if (row.picture) check_picture(hearing, key, row, stream.layers_of(row));
    }
  }
}

}  // namespace framelock::drill
