#include "drill/run/monitor.h"

#include <fmt/core.h>

namespace framelock::drill {

Monitor::Monitor(const Show& show, const std::filesystem::path& records) : show_(show) {
  for (const auto& [id, node] : show.nodes) {
    if (node.role == Role::kReceiver) readers_.emplace_back(node_file(records, node, "record"), node);
  }
  for (const auto& [id, output] : show.outputs) {
    for (const Delivery& delivery : output.deliveries) {
      for (const Id from : {Id{}, output.replicas[0], output.replicas[1]})
        progress_[{id, delivery.receiver, from}] = {};
    }
  }
}

void Monitor::update() {
  Record news;
  for (RecordReader& reader : readers_) reader.read_into(news);
  for (const auto& [key, stream] : news.streams) {
    if (const OutputFlow* flow = lookup(show_.output_flows, key.output);
        flow != nullptr && flow->essence != Essence::kPicture)
      continue;
    for (const Row& row : stream.rows) {
      Progress& progress = progress_[key];
      const FrameNumber lit_from = std::min(progress.lit_from.value_or(row.frame), row.frame);
      progress = {row.frame, row.picture ? std::optional(lit_from) : std::nullopt};
      if (key.handed_on()) ++(row.picture ? counts.pictures : counts.repeats);
    }
  }
}

std::optional<std::string> Monitor::darkness() const {
  for (const auto& [key, progress] : progress_) {
    // A copy comes some frames ahead of its playout, and the frames between are from before its replica
    // began.
    const Progress* played = lookup(progress_, StreamKey{key.output, key.receiver});
    if (progress.lit_from && played != nullptr && *progress.lit_from <= played->last) continue;
    return fmt::format("{} has no picture of {}{}", show_.name_of(key.receiver), show_.name_of(key.output),
                       key.handed_on() ? "" : " from " + show_.name_of(key.from));
  }
  return std::nullopt;
}

}  // namespace framelock::drill
