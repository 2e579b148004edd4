#include "interop/monitors.h"

#include <fmt/core.h>
#include <gst/sdp/gstsdpmessage.h>

#include <fstream>

#include "rtp/formats/packet.h"
#include "show/setting.h"
#include "wire/id.h"

namespace framelock::interop {
namespace {

/// The barcode's rows, which are all that ffmpeg writes.
constexpr std::size_t kBarcodeBytes = kPictureWidth * kCellPixels;

std::string pipeline_for(const std::filesystem::path& sdp, unsigned layer) {
  gst_init(nullptr, nullptr);
  GstSDPMessage* message = nullptr;
  gst_sdp_message_new_from_text(read_text_file(sdp).c_str(), &message);
  const GstSDPMedia* const media = gst_sdp_message_get_media(message, layer);
  GstCaps* const caps =
      gst_sdp_media_get_caps_from_media(media, std::stoi(gst_sdp_media_get_format(media, 0)));
  gst_sdp_media_attributes_to_caps(media, caps);
  GstStructure* const fields = gst_caps_get_structure(caps, 0);
  gst_structure_set_name(fields, "application/x-rtp");
  const std::string to_gray = " ! videoconvert ! video/x-raw,format=GRAY8";
  const std::map<std::string, std::string> decoders{{"RAW", "rtpvrawdepay" + to_gray},
                                                    {"JPEG", "rtpjpegdepay ! jpegdec" + to_gray},
                                                    {"L24", "rtpL24depay"}};
  gchar* const caps_text = gst_caps_to_string(caps);
  std::string escaped;
  for (const char character : std::string(caps_text))
    escaped += (character == '"' || character == '\\' ? "\\" : "") + std::string(1, character);
  std::string description = fmt::format(
      "udpsrc name=in address={} port={} buffer-size=2000000 caps=\"{}\" ! {} ! fakesink name=out sync=false",
      gst_sdp_media_get_connection(media, 0)->address, gst_sdp_media_get_port(media), escaped,
      decoders.at(gst_structure_get_string(fields, "encoding-name")));
  g_free(caps_text);
  gst_caps_unref(caps);
  gst_sdp_message_free(message);
  return description;
}

/// Shows `look` each buffer that passes a pad.
void watch(GstElement* element, const char* pad_name, std::function<void(Bytes)> look) {
  using Look = std::function<void(Bytes)>;
  const auto probe = [](GstPad*, GstPadProbeInfo* info, gpointer user) {
    GstMapInfo map;
    gst_buffer_map(GST_PAD_PROBE_INFO_BUFFER(info), &map, GST_MAP_READ);
    (*static_cast<Look*>(user))({map.data, map.size});
    gst_buffer_unmap(GST_PAD_PROBE_INFO_BUFFER(info), &map);
    return GST_PAD_PROBE_OK;
  };
  GstPad* const pad = gst_element_get_static_pad(element, pad_name);
  gst_pad_add_probe(pad, GST_PAD_PROBE_TYPE_BUFFER, probe, new Look(std::move(look)),
                    [](gpointer user) { delete static_cast<Look*>(user); });
  gst_object_unref(pad);
}

std::string pictures_file(const std::filesystem::path& sdp, int layer) {
  return fmt::format("{}.{}.gray", sdp.string(), layer);
}

std::vector<std::string> ffmpeg_command(const std::filesystem::path& sdp, int layers, const Address& local) {
  std::vector<std::string> command{"ffmpeg",
                                   "-nostdin",
                                   "-v",
                                   "error",
                                   "-threads",
                                   "1",
                                   "-protocol_whitelist",
                                   "file,udp,rtp",
                                   "-localaddr",
                                   local.ip_string(),
                                   "-buffer_size",
                                   "2000000",
                                   "-analyzeduration",
                                   "1",
                                   "-i",
                                   sdp};
  for (int layer = 0; layer < layers; ++layer) {
    command.insert(command.end(),
                   {"-map", fmt::format("0:{}", layer), "-vf",
                    fmt::format("crop={}:{}:0:0", kPictureWidth, kCellPixels), "-fps_mode", "passthrough",
                    "-pix_fmt", "gray", "-flush_packets", "1", "-f", "rawvideo", pictures_file(sdp, layer)});
  }
  return command;
}

}  // namespace

GstMonitor::GstMonitor(const std::filesystem::path& sdp, unsigned layer)
    : pipeline_(pipeline_for(sdp, layer)) {
  // The pipeline has one thread, so a picture comes out while its last packet is going in.
  watch(pipeline_.element("in"), "src", [this](Bytes packet) { timestamp_ = rtp::load<4>(packet, 4); });
  watch(pipeline_.element("out"), "sink", [this](Bytes luma) {
    const std::scoped_lock lock(mutex_);
    seen_.push_back({timestamp_, Barcode::read(luma)});
  });
  pipeline_.play();
}

std::vector<GstMonitor::Seen> GstMonitor::seen() const {
  const std::scoped_lock lock(mutex_);
  return seen_;
}

GstSoundMonitor::GstSoundMonitor(const std::filesystem::path& sdp) : pipeline_(pipeline_for(sdp, 0)) {
  watch(pipeline_.element("in"), "src", [this](Bytes packet) { timestamp_ = rtp::load<4>(packet, 4); });
  watch(pipeline_.element("out"), "sink",
        [this](Bytes samples) { heard_.emplace_back(timestamp_, Buffer(samples.begin(), samples.end())); });
  pipeline_.play();
}

FfmpegMonitor::FfmpegMonitor(const std::filesystem::path& sdp, int layers, const Address& local)
    : sdp_(sdp), ffmpeg_(ffmpeg_command(sdp, layers, local)) {}

std::vector<Barcode> FfmpegMonitor::seen(int layer) const {
  std::ifstream file(pictures_file(sdp_, layer), std::ios::binary);
  std::vector<Barcode> seen;
  for (Buffer luma(kBarcodeBytes); file.read(reinterpret_cast<char*>(luma.data()), kBarcodeBytes);)
    seen.push_back(Barcode::read(luma));
  return seen;
}

SeamlessSwitch::SeamlessSwitch(const std::array<Address, 2>& legs, std::vector<Address> onward)
    : legs_{UdpSocket(legs[0]), UdpSocket(legs[1])}, onward_(std::move(onward)) {
  for (int leg = 0; leg < 2; ++leg) {
    loop_.watch(legs_[leg].fd(), [this, leg] {
      legs_[leg].receive(space_, [&](const Batch& batch, Duration) {
        batch.for_each_packet([&](Bytes datagram) { take(leg, datagram); });
      });
    });
  }
  loop_.start("2022-7", [](MonoTime) { return kNever; });
}

void SeamlessSwitch::take(int leg, Bytes datagram) {
  const rtp::Packet packet = rtp::Packet::parse(datagram).value();
  const std::uint64_t hash = XXH3_64bits(datagram.data(), datagram.size());
  const std::scoped_lock lock(mutex_);
  ++counts_.packets[leg];
  const auto [first, is_first] = hashes_.try_emplace({packet.timestamp, packet.sequence}, hash);
  if (!is_first) {
    ++(first->second == hash ? counts_.twins : counts_.unlike_twins);
    return;
  }
  if (!packet.extension(rtp::kRepeatExtension).empty()) counts_.repeats.insert(packet.timestamp);
  for (const Address& to : onward_)
    legs_[leg].send({.peer = to, .bytes = datagram, .packet_bytes = datagram.size()});
}

SeamlessSwitch::Counts SeamlessSwitch::counts() const {
  const std::scoped_lock lock(mutex_);
  return counts_;
}

}  // namespace framelock::interop
