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
        lit_[{id, delivery.receiver, from}] = false;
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
    if (stream.rows.empty()) continue;  // It may have noted only a withheld receipt.
    lit_[key] = stream.rows.back().picture;
    if (!key.handed_on()) continue;
    for (const Row& row : stream.rows) ++(row.picture ? counts.pictures : counts.repeats);
  }
}

std::optional<std::string> Monitor::darkness() const {
  for (const auto& [key, lit] : lit_) {
    if (lit) continue;
    return fmt::format("{} has no picture of {}{}", show_.name_of(key.receiver), show_.name_of(key.output),
                       key.handed_on() ? "" : " from " + show_.name_of(key.from));
  }
  return std::nullopt;
}

}  // namespace framelock::drill
