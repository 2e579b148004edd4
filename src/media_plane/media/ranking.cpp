#include "media/ranking.h"

#include <fmt/format.h>

namespace framelock {
namespace {

constexpr std::size_t kMostNames = 8;

std::string sentence_for(std::string_view kind, std::vector<std::string> names) {
  if (names.empty()) return {};
  std::ranges::sort(names);
  const std::size_t more = names.size() - std::min(names.size(), kMostNames);
  names.resize(names.size() - more);
  return fmt::format(" Shed, {}: {}{}.", kind, fmt::join(names, ", "),
                     more > 0 ? fmt::format(" and {} more", more) : "");
}

}  // namespace

std::uint32_t place_in_rank(const Show& show, const Output& output) {
  const auto index_in = [](const std::vector<Id>& ids, Id id) {
    return static_cast<std::uint32_t>(std::ranges::find(ids, id) - ids.begin());
  };
  const std::uint32_t round = (output.is_on_air ? 0 : kMaxOutputs) +
                              index_in(show.productions.at(output.production).outputs, output.id);
  return round * kMaxOutputs + index_in(show.production_order, output.production);
}

Rank rank_of(const Subscription& subscription, const Places& places) {
  if (subscription.priority != Priority::kOnAir)
    return {subscription.priority, static_cast<std::uint32_t>(subscription.flow) / 2};
  const std::uint32_t* place = lookup(places, subscription.flow);
  return {Priority::kOnAir, place != nullptr ? *place : 0};
}

void report_overload(const Show& show, const NodeConfig& node, const Admission& admission, Status& status) {
  std::map<Priority, std::vector<std::string>> names;
  for (const FlowClaim& claim : admission.shed())
    names[claim.rank.priority].push_back(show.name_of(claim.flow));
  if (names.empty()) return;
  const auto [worker, load] = admission.cause();
  status.alarm(
      "overloaded", node.name,
      fmt::format(
          "The workers of {} cannot keep up: worker {} was {:.0f} ms behind, and could spare {:.0f}.{}{}{}{}",
          node.name, worker + 1, to_ms(load.lag), to_ms(load.spared),
          sentence_for("though on air", names[Priority::kOnAir]),
          sentence_for("on preview", names[Priority::kPreview]),
          sentence_for("for consoles", names[Priority::kProxy]),
          sentence_for("carried", names[Priority::kCarried])));
}

}  // namespace framelock
