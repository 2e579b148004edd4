#include <fmt/core.h>

#include "show/destination_numbers.h"
#include "show/draft.h"
#include "show/srt_url.h"

namespace framelock {
namespace {

constexpr std::size_t kMaxHandOffs = 16;
constexpr int kLastFirstPort = UINT16_MAX - 2 * 2 * static_cast<int>(kMaxLevels);
constexpr Address kLoopback{{127, 0, 0, 1}};

const NodeConfig& read_receiver(const Show& show, const Setting& name, const Output& output) {
  const NodeConfig& first = show.nodes.at(output.deliveries.front().receiver);
  if (!name && output.deliveries.size() == first.with_twin().size())
    return show.nodes.at(first.with_twin().front());
  const NodeConfig& receiver = named(show.nodes, name, "receiver");
  if (output.delivery_to(receiver.id) == nullptr) name.fail(output.name + " is not delivered to it");
  return receiver;
}

/// Its picture and its sound levels, with no addresses yet.
std::vector<RtpOutput> streams_of(const Output& output, const Delivery& delivery, const Setting& table) {
  std::vector<RtpOutput> streams{{.flow = output.id,
                                  .name = output.name,
                                  .format = output.format.value(),
                                  .layers = std::vector<Address>(output.initial.size()),
                                  .first_name = output.first_name}};
  for (const SoundLevel& level : output.sound) {
    const std::string part = fmt::format("/sound{}", streams.size());
    RtpOutput stream{.flow = level.flow,
                     .name = output.name + part,
                     .format = level.format,
                     .layers = std::vector<Address>(1),
                     .mark_repeats = false,
                     .first_name = output.first_name + part};
    read_sound_packing(table.left_out(), table.left_out(), stream);
    for (const RtpOutput& destination : delivery.rtp) {
      if (destination.flow == level.flow && destination.channel_order == kOrderOf51)
        stream.channel_order = kOrderOf51;
    }
    streams.push_back(std::move(stream));
  }
  return streams;
}

/// Each layer and level of each twin goes to an even port of its own, from the first of a HandOff or a
/// RecorderConfig on. Returns the next that is free.
int add_streams(Draft& draft, const Setting& table, const auto& sidecar, Output& output) {
  const std::vector<RtpOutput> streams = streams_of(output, *output.delivery_to(sidecar.receiver), table);
  Address to = sidecar.listen;
  for (const Id sender : draft.show.nodes.at(sidecar.receiver).with_twin()) {
    for (RtpOutput stream : streams) {
      stream.sdp = sidecar.sdp;
      stream.number = RtpOutput::kOfHandOff;
      for (std::size_t layer = 0; layer < stream.layers.size(); ++layer) {
        stream.layers[layer] = std::exchange(to, to.plus(2));
        draft.sent_streams.emplace_back(sent_stream(stream, layer, sender), table["port"]);
        draft.sent_streams.emplace_back(rtcp_of(sent_stream(stream, layer, sender)), table["port"]);
      }
      std::ranges::find(output.deliveries, sender, &Delivery::receiver)->rtp.push_back(std::move(stream));
    }
  }
  return to.port;
}

int read_port(const Setting& port) {
  const int first = port.count(1024, kLastFirstPort);
  if (first % 2 != 0) port.fail("must be even, since RTCP goes to the next port up");
  return first;
}

Address address_at(const NodeConfig& receiver, int port) {
  Address address = receiver.has_twin() ? receiver.paths[kLan].address : kLoopback;
  address.port = static_cast<std::uint16_t>(port);
  return address;
}

HandOff read_hand_off(Draft& draft, const Setting& table, const Output& output) {
  const std::string name = table["name"].name();
  const NodeConfig& receiver = read_receiver(draft.show, table["receiver"], output);
  const bool is_jpeg_xs = output.format.value().encoding == Encoding::kJpegXs;
  HandOff hand_off{
      .name = output.name + "/" + name,
      .receiver = receiver.id,
      .url = read_srt_url(table["url"]),
      .is_untouched = table["video"].choice<bool>({{"jpeg-xs", true}, {"h264", false}}, is_jpeg_xs),
      .mbps = table["mbps"].number(0.1, 1000, 12),
      .listen = address_at(receiver, read_port(table["port"])),
      .sdp = table.left_out().path(fmt::format("sdp/hand-offs/{}/{}.sdp", output.first_name, name))};
  draft.claim(hand_off.name, table["name"]);
  if (table["passphrase_file"]) hand_off.passphrase_file = table["passphrase_file"].path();
  if (hand_off.is_untouched && !is_jpeg_xs)
    table["video"].fail(
        fmt::format("{} is {}, so it can go only as h264", output.name, output.format.value().to_string()));
  if (hand_off.is_untouched && table["mbps"])
    table["mbps"].fail(R"(JPEG XS goes at its cameras' rate; to encode it anew, write video = "h264")");
  const auto is_pcm = [](const SoundLevel& level) { return level.format.is_pcm(); };
  if (!hand_off.is_untouched && !std::ranges::all_of(output.sound, is_pcm))
    table["video"].fail(fmt::format("{} has AM824 sound, which can go only with jpeg-xs", output.name));
  return hand_off;
}

}  // namespace

void read_recorders(Draft& draft) {
  std::set<std::pair<Id, std::filesystem::path>> folders;
  for (const auto& [table, sources] : draft.recorders) {
    int port = read_port(table["port"]);
    for (const auto& [id, source] : sources) {
      Output& output = draft.show.outputs.at(id);
      const NodeConfig& receiver = read_receiver(draft.show, table["receiver"], output);
      if (port > kLastFirstPort) table["port"].fail("leaves too few ports for its sources");
      const std::string name =
          output.recorders.empty() ? "record" : fmt::format("record{}", output.recorders.size() + 1);
      const RecorderConfig recorder{
          .name = output.name + "/" + name,
          .source = source,
          .folder = table["folder"].path() / source,
          .file_length = table["file_minutes"].count(1, 1440, 10) * 1min,
          .keep_free_gb = table["keep_free_gb"].number(0, 1e6, 5),
          .receiver = receiver.id,
          .listen = address_at(receiver, port),
          .sdp = table.left_out().path(fmt::format("sdp/recorders/{}/{}.sdp", output.first_name, name))};
      draft.claim(recorder.name, table["sources"]);
      if (!folders.emplace(receiver.id, recorder.folder).second)
        table["sources"].fail(source + " would be recorded twice into one folder");
      port = add_streams(draft, table, recorder, output);
      output.recorders.push_back(recorder);
    }
  }
}

void read_hand_offs(Draft& draft) {
  for (const auto& [id, table] : draft.hand_offs) {
    Output& output = draft.show.outputs.at(id);
    if (output.hand_offs.size() == kMaxHandOffs)
      table.fail(fmt::format("an output may have at most {} hand-offs", kMaxHandOffs));
    add_streams(draft, table, output.hand_offs.emplace_back(read_hand_off(draft, table, output)), output);
  }
}

}  // namespace framelock
