#include "show/digest.h"

#include "show/roster.h"
#include "wire/packed.h"

namespace framelock {
namespace {

/// Every field, so that a new setting cannot be forgotten. A file's path is one machine's own.
template <class T>
void add(Buffer& out, const T& value) {
  if constexpr (std::is_same_v<T, std::filesystem::path> || std::is_same_v<T, ShowPtr>) {
    return;
  } else if constexpr (codec::kIs<T, std::optional> || codec::kIs<T, std::shared_ptr>) {
    add(out, static_cast<bool>(value));
    if (value) add(out, *value);
  } else if constexpr (codec::kIs<T, std::variant>) {
    add(out, value.index());
    std::visit([&](const auto& held) { add(out, held); }, value);
  } else if constexpr (codec::kIs<T, std::pair> || codec::kIs<T, std::tuple>) {
    std::apply([&](const auto&... each) { (add(out, each), ...); }, value);
  } else if constexpr (std::is_same_v<T, decltype(Show::flows)>) {
    add(out, std::map(value.begin(), value.end()));
  } else if constexpr (std::ranges::range<T>) {
    add(out, value.size());
    for (const auto& item : value) add(out, item);
  } else if constexpr (std::is_aggregate_v<T>) {
    boost::pfr::for_each_field(value, [&](const auto& field) { add(out, field); });
  } else {
    packed::write(out, value);
  }
}

/// Forgets how a node opens its sockets, which no other can tell.
void keep_what_is_shared(NodeConfig& node) {
  for (Endpoint& endpoint : node.paths) endpoint = {.address = endpoint.address};
  node.metrics = node.nmos.listen = node.api.listen = node.api.panels.listen = {};
  node.api.host_name.clear();
}

}  // namespace

std::uint64_t digest_of(const Show& show) {
  Show shared = show;
  shared.digest = shared.version = 0;
  shared.id = {};
  shared.applied_by.clear();
  shared.applied_at = {};
  shared.is_proposed_off_air = false;
  for (auto& [id, still] : shared.stills) still.bytes.clear();
  for (auto& [id, node] : shared.nodes) keep_what_is_shared(node);
  Buffer bytes;
  add(bytes, shared);
  return XXH3_64bits(bytes.data(), bytes.size());
}

}  // namespace framelock
