#include "nmos/resources.h"

#include <fmt/ranges.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <cmath>
#include <sstream>

#include "rtp/formats/sdp.h"
#include "show/address_kind.h"

namespace framelock::nmos {
namespace {

std::string format_urn(const RtpFormat& format) {
  constexpr std::array kByAlternative{"video", "audio", "data"};
  return fmt::format("urn:x-nmos:format:{}", kByAlternative.at(format.index()));
}

Json rational(std::int64_t numerator, std::int64_t denominator = 1) {
  return {{"numerator", numerator}, {"denominator", denominator}};
}

/// 525 lines are the only ones that start with the lower field.
const char* interlace_mode(const VideoFormat& format) {
  if (!format.interlaced) return "progressive";
  return format.height == 480 || format.height == 486 ? "interlaced_bff" : "interlaced_tff";
}

Json components_of(const VideoFormat& format) {
  const bool is_rgb = format.sampling == Sampling::kRgb;
  const int across = format.sampling == Sampling::k422 || format.sampling == Sampling::k420 ? 2 : 1;
  const int down = format.sampling == Sampling::k420 ? 2 : 1;
  Json components;
  for (const char* name : is_rgb ? std::array{"R", "G", "B"} : std::array{"Y", "Cb", "Cr"}) {
    const bool is_first = components.empty();
    components.push_back({{"name", name},
                          {"width", format.width / (is_first ? 1 : across)},
                          {"height", format.height / (is_first ? 1 : down)},
                          {"bit_depth", format.depth}});
  }
  return components;
}

/// The groups of ST 2110-30, table 1, in the symbols of IS-04. Those of any other are undefined.
Json channels_of(const RtpOutput& level) {
  static const std::map<std::string, std::vector<std::string>> kGroups{
      {"M", {"M1"}},
      {"DM", {"M1", "M2"}},
      {"ST", {"L", "R"}},
      {"LtRt", {"Lt", "Rt"}},
      {"51", {"L", "R", "C", "LFE", "Ls", "Rs"}},
      {"71", {"L", "R", "C", "LFE", "Lss", "Rss", "Lrs", "Rrs"}}};
  Json channels;
  std::istringstream groups(level.channel_order);
  for (std::string group; std::getline(groups, group, ',');) {
    const auto* const symbols = lookup(kGroups, group);
    for (int index = 0; index < channels_in(group); ++index) {
      const std::size_t number = channels.size() + 1;
      channels.push_back(
          {{"label", fmt::format("Channel {}", number)},
           {"symbol", symbols != nullptr ? symbols->at(index) : fmt::format("U{:02}", number)}});
    }
  }
  return channels;
}

/// BCP-004-01. An input takes its camera's format, and no other.
Json constraint_set(const Stream& stream) {
  Json set{{"urn:x-nmos:cap:meta:label", text_of(stream.format)}};
  const auto only = [&](const std::string& name, const Json& value) {
    set["urn:x-nmos:cap:format:" + name]["enum"].push_back(value);
  };
  only("media_type", media_type_of(stream.format));
  if (const auto* const sound = std::get_if<SoundFormat>(&stream.format)) {
    only("channel_count", sound->channels);
    only("sample_rate", rational(kSampleRate));
    if (sound->is_pcm()) only("sample_depth", 8 * sound->word_bytes());
    return set;
  }
  only("grain_rate", rational(stream.rate.frames, stream.rate.seconds));
  const auto* const video = std::get_if<VideoFormat>(&stream.format);
  if (video == nullptr) return set;
  only("frame_width", video->width);
  only("frame_height", video->height);
  only("interlace_mode", interlace_mode(*video));
  if (!states_sampling(video->encoding)) return set;
  only("color_sampling", rtp::sampling_name(*video));
  only("component_depth", video->depth);
  only("colorspace", rtp::colorimetry_name(*video));
  only("transfer_characteristic", rtp::transfer_name(*video));
  return set;
}

class Describer {
 public:
  explicit Describer(const PatchBay& bay) : bay_(bay), show_(*bay.show()), node_(bay.node()) {
    clock_of("");
    for (const Stream& stream : bay.streams()) stream.is_sender() ? add_sender(stream) : add_input(stream);
    add_parents();
  }

  Resources take() { return std::move(resources_); }

 private:
  std::string uuid(std::string_view key) const { return uuid_of(show_, node_.id, key); }
  std::string base_url() const { return fmt::format("http://{}/", node_.nmos.listen.to_string()); }
  std::string connection_url() const {
    return fmt::format("{}x-nmos/connection/{}/", base_url(), kConnectionVersion);
  }

  Resource resource(std::string type, const std::string& id, const std::string& label, Json data) const {
    data.update({{"id", id},
                 {"label", label},
                 {"description", fmt::format("{} of the framelock show {}", node_.name, show_.name)},
                 {"tags", Json::object()}});
    if (type != "node" && type != "device") data["device_id"] = uuid("device");
    return {std::move(type), id, std::move(data)};
  }

  std::string interface_of(const Stream& stream, const Leg& leg, std::size_t index) {
    const Interface* const own =
        bay_.machine().interface_with(stream.is_sender() ? leg.source.value() : leg.interface);
    const Id sender = stream.is_sender() ? node_.with_twin()[index] : node_.id;
    // A twin's leg leaves another machine, of which this one knows only the name.
    const Interface interface =
        own != nullptr && sender == node_.id ? *own : Interface{show_.name_of(sender)};
    interfaces_[interface.name] = {{"name", interface.name},
                                   {"chassis_id", nullptr},
                                   {"port_id", fmt::format("{:02x}", fmt::join(interface.mac, "-"))}};
    return interface.name;
  }

  /// `ptp` is as in RtpOutput.
  std::string clock_of(const std::string& ptp) {
    const auto [entry, is_new] = clocks_.try_emplace(ptp);
    Json& clock = entry->second;
    if (is_new) clock = {{"name", fmt::format("clk{}", clocks_.size() - 1)}, {"ref_type", "internal"}};
    if (is_new && !ptp.empty()) {
      const bool is_traceable = ptp == "traceable";
      clock.update({{"ref_type", "ptp"},
                    {"version", "IEEE1588-2008"},
                    {"traceable", is_traceable},
                    {"locked", true},
                    {"gmid", is_traceable ? "00-00-00-00-00-00-00-00"
                                          : boost::to_lower_copy(ptp.substr(0, ptp.find(':')))}});
    }
    return clock["name"];
  }

  void add_stream(const Stream& stream, Json data) {
    const Connection connection = bay_.active(stream);
    // IS-04: a multicast sender has no one receiver.
    const bool has_peer = connection.is_enabled && !connection.peer.empty() &&
                          !(stream.is_sender() && is_multicast(connection.legs.front().to));
    data["subscription"] = {{"active", connection.is_enabled},
                            {peer_key(stream), has_peer ? Json(connection.peer) : Json()}};
    data["transport"] = kTransport;
    for (std::size_t leg = 0; leg < connection.legs.size(); ++leg)
      data["interface_bindings"].push_back(interface_of(stream, connection.legs[leg], leg));
    Resource& added = resources_.emplace_back(
        resource(stream.is_sender() ? "sender" : "receiver", stream.id, stream.name, std::move(data)));
    added.data["tags"]["urn:x-nmos:tag:grouphint/v1.0"].push_back(stream.group + ":" + stream.role);
    added.activated = connection.activation.time;
  }

  void add_input(const Stream& stream) {
    const Json caps{{"media_types", Json::array({media_type_of(stream.format)})},
                    {"constraint_sets", Json::array({constraint_set(stream)})}};
    add_stream(stream, {{"format", format_urn(stream.format)}, {"caps", caps}});
  }

  void add_sender(const Stream& stream) {
    const RtpOutput& output = output_of(show_, stream, node_.id);
    const std::string source_id = uuid(stream.key + "/source");
    const std::string flow_id = uuid(stream.key + "/flow");
    Json source{{"format", format_urn(stream.format)},
                {"grain_rate", rational(stream.rate.frames, stream.rate.seconds)},
                {"parents", Json::array()}};
    Json flow = source;
    source.update({{"caps", Json::object()}, {"clock_name", clock_of(output.ptp)}});
    flow.update({{"source_id", source_id}, {"media_type", media_type_of(stream.format)}});
    Json sender{
        {"flow_id", flow_id},
        {"manifest_href", fmt::format("{}single/senders/{}/transportfile", connection_url(), stream.id)}};
    if (const auto* const video = std::get_if<VideoFormat>(&stream.format)) {
      describe_picture(*video, flow, sender);
    } else if (const auto* const sound = std::get_if<SoundFormat>(&stream.format)) {
      source["channels"] = channels_of(output);
      flow["sample_rate"] = rational(kSampleRate);
      if (sound->is_pcm()) flow["bit_depth"] = 8 * sound->word_bytes();
    }
    resources_.push_back(resource("source", source_id, stream.name, std::move(source)));
    resources_.push_back(resource("flow", flow_id, stream.name, std::move(flow)));
    add_stream(stream, std::move(sender));
  }

  /// BCP-006-01 adds the rates, in kbit/s: the flow's is the codestream's, and the sender's has the headers.
  void describe_picture(const VideoFormat& format, Json& flow, Json& sender) const {
    flow.update({{"frame_width", format.width},
                 {"frame_height", format.height},
                 {"interlace_mode", interlace_mode(format)},
                 {"colorspace", rtp::colorimetry_name(format)},
                 {"transfer_characteristic", rtp::transfer_name(format)}});
    if (!states_sampling(format.encoding)) return;
    flow["components"] = components_of(format);
    sender["st2110_21_sender_type"] = "2110TPW";
    if (format.encoding != Encoding::kJpegXs) return;
    const double kbps = rtp::highest_kbps(show_, format);
    flow["bit_rate"] = std::llround(kbps / rtp::kWithHeaders);
    sender["bit_rate"] = std::llround(kbps);
  }

  void add_parents() {
    const auto values = [](const auto& map) {
      Json list = Json::array();
      for (const auto& entry : map) list.push_back(entry.second);
      return list;
    };
    const Address& listen = node_.nmos.listen;
    const Json endpoint{{"host", listen.ip_string()}, {"port", listen.port}, {"protocol", "http"}};
    const Json node{
        {"href", base_url()},
        {"api", {{"versions", Json::array({kNodeVersion})}, {"endpoints", Json::array({endpoint})}}},
        {"caps", Json::object()},
        {"services", Json::array()},
        {"clocks", values(clocks_)},
        {"interfaces", values(interfaces_)}};
    const Json control{{"type", fmt::format("urn:x-nmos:control:sr-ctrl/{}", kConnectionVersion)},
                       {"href", connection_url()}};
    Json device{{"type", "urn:x-nmos:device:generic"},
                {"node_id", uuid("node")},
                {"senders", Json::array()},
                {"receivers", Json::array()},
                {"controls", Json::array({control})}};
    for (const Stream& stream : bay_.streams())
      device[stream.is_sender() ? "senders" : "receivers"].push_back(stream.id);
    resources_.insert(resources_.begin(), {resource("node", uuid("node"), node_.name, node),
                                           resource("device", uuid("device"), node_.name, device)});
  }

  const PatchBay& bay_;
  const Show& show_;
  const NodeConfig& node_;
  Resources resources_;
  std::map<std::string, Json> interfaces_;
  std::map<std::string, Json> clocks_;
};

}  // namespace

Json Resource::to_json() const {
  Json json = data;
  json["version"] = time_text(version);
  if (type == "receiver") json["caps"]["version"] = time_text(caps_version);
  return json;
}

Resources resources_of(const PatchBay& bay, const Resources& before, ShowTime now) {
  std::map<std::string_view, const Resource*> earlier;
  for (const Resource& resource : before) earlier[resource.id] = &resource;
  Resources resources = Describer(bay).take();
  for (Resource& resource : resources) {
    resource.version = resource.caps_version = now;
    const auto found = earlier.find(resource.id);
    if (found == earlier.end()) continue;
    const Resource& old = *found->second;
    const bool is_same = old.data == resource.data && old.activated == resource.activated;
    resource.version = is_same ? old.version : std::max(now, old.version + 1ns);
    const bool has_same_caps = old.data.value("caps", Json()) == resource.data.value("caps", Json());
    resource.caps_version = has_same_caps ? old.caps_version : resource.version;
  }
  return resources;
}

std::string transport_file_of(const PatchBay& bay, const Stream& sender, ShowTime version) {
  const Output& output = bay.show()->outputs.at(sender.subject);
  rtp::SentLayer medium{
      sender.index, sender.layer, {sender.legs.at(bay.node().is_second_twin ? 1 : 0).source.value()}};
  if (const auto* interface = bay.machine().interface_with(medium.origin.address))
    medium.origin.mac = interface->mac;
  return rtp::describe(*bay.show(), output, *output.delivery_to(bay.node().id), {&medium, 1},
                       version.time_since_epoch() / 1us);
}

}  // namespace framelock::nmos
