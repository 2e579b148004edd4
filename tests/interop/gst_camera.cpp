// A camera for tests. GStreamer encodes and sends a moving picture of 320x180, genlocked to this machine's
// clock, with the frame's number drawn in as digits and as a barcode. It runs until it is killed.
#include <fmt/core.h>
#include <gst/app/gstappsrc.h>
#include <gst/rtp/gstrtphdrext.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "drill/faults/fault_layer.h"
#include "interop/barcode.h"
#include "interop/beep.h"
#include "interop/pipeline.h"
#include "proxy/test_card.h"
#include "rtp/formats/media_clock.h"
#include "rtp/formats/packet.h"
#include "wire/address.h"

namespace framelock::interop {
namespace {

struct Options {
  std::string name;
  std::string to;
  std::string encoding = "jpeg";
  std::string timing = "st2110";
  std::string proxy_to;
  std::string sound_to;
  std::string fps = "50";
  Rate rate;
  int mark = 0;
  int latency_ms = 0;
};

std::string branch(const Options& options, const std::string& encoding, const std::string& to,
                   const char* name, FrameNumber first) {
  const std::map<std::string, std::string> payloaders{
      {"jpeg", "jpegenc ! rtpjpegpay"},
      {"raw", "videoconvert ! video/x-raw,format=UYVY ! rtpvrawpay"},
      {"h264", fmt::format("openh264enc gop-size={} bitrate=2000000 ! rtph264pay config-interval=-1",
                           options.rate.frames_in(500ms))}};
  const Address address = Address::parse(to).value();
  // Without an offset, the payloader starts its clock at random.
  const auto tai_ticks = rtp::timestamp_of(options.rate, first);
  return fmt::format(
      " split. ! queue ! {} name={} {} ! udpsink host={} port={} sync=false async=false auto-multicast=false",
      payloaders.at(encoding), name,
      options.timing == "st2110" ? fmt::format("timestamp-offset={}", tai_ticks) : "", address.ip_string(),
      address.port);
}

std::string sound_branch(const Options& options, FrameNumber first) {
  const Address address = Address::parse(options.sound_to).value();
  const auto tai_samples = static_cast<std::uint32_t>(first_sample(options.rate, first));
  return fmt::format(
      " appsrc name=microphone format=time "
      "caps=audio/x-raw,format=S24BE,rate=48000,channels=2,layout=interleaved"
      " ! rtpL24pay min-ptime=1000000 max-ptime=1000000 {}"
      " ! udpsink host={} port={} sync=false async=false auto-multicast=false",
      options.timing == "st2110" ? fmt::format("timestamp-offset={}", tai_samples) : "", address.ip_string(),
      address.port);
}

GstBuffer* sound_of(const Options& options, FrameNumber first, FrameNumber frame) {
  const std::int64_t start = first_sample(options.rate, frame);
  Buffer samples;
  for (std::int64_t sample = start; sample < first_sample(options.rate, frame + 1); ++sample) {
    rtp::append_number<3>(samples, frame % kFlashEvery == 0 ? kBeepLevel : 0);
    rtp::append_number<3>(samples, tone_at(options.mark, sample));
  }
  GstBuffer* const buffer = gst_buffer_new_memdup(samples.data(), samples.size());
  GST_BUFFER_PTS(buffer) = rtp::span_of(start - first_sample(options.rate, first), kSampleRate).count();
  return buffer;
}

void add_ntp_extension(GstElement* payloader) {
  GstRTPHeaderExtension* const extension =
      gst_rtp_header_extension_create_from_uri("urn:ietf:params:rtp-hdrext:ntp-64");
  gst_rtp_header_extension_set_id(extension, 1);
  g_signal_emit_by_name(payloader, "add-extension", extension);
}

GstBuffer* to_buffer(const proxy::Tile& tile) {
  GstBuffer* const buffer = gst_buffer_new_allocate(nullptr, tile.planes[0].size() * 3 / 2, nullptr);
  std::size_t at = 0;
  for (const Buffer& plane : tile.planes) at += gst_buffer_fill(buffer, at, plane.data(), plane.size());
  return buffer;
}

[[noreturn]] void run(const Options& options) {
  gst_init(nullptr, nullptr);
  const Rate rate = options.rate;
  const FrameNumber first = rate.frame_from(true_time() + 200ms);
  Pipeline pipeline(
      fmt::format("appsrc name=lens format=time "
                  "caps=video/x-raw,format=I420,width={},height={},framerate={}/{} ! tee name=split",
                  kPictureWidth, kPictureHeight, rate.frames, rate.seconds) +
      branch(options, options.encoding, options.to, "picture", first) +
      (options.proxy_to.empty() ? "" : branch(options, "h264", options.proxy_to, "proxy", first)) +
      (options.sound_to.empty() ? "" : sound_branch(options, first)));
  for (GstElement* const payloader : {pipeline.element("picture"), pipeline.element("proxy")}) {
    if (payloader != nullptr && options.timing == "ntp-64") add_ntp_extension(payloader);
  }
  pipeline.play();

  GstCaps* const ntp = gst_caps_new_empty_simple("timestamp/x-ntp");
  proxy::TestCard card(options.name, rate, "GStreamer");
  for (FrameNumber frame = first;; ++frame) {
    proxy::Tile tile = card.draw(frame);
    Barcode{static_cast<std::uint8_t>(options.mark), static_cast<std::uint32_t>(frame)}.draw(tile);
    GstBuffer* const buffer = to_buffer(tile);
    GST_BUFFER_PTS(buffer) = (rate.capture(frame) - rate.capture(first)).count();
    GST_BUFFER_DURATION(buffer) = rate.period().count();
    const Duration since_1900 = rate.capture(frame).time_since_epoch() - 37s + 2'208'988'800s;
    gst_buffer_add_reference_timestamp_meta(buffer, ntp, since_1900.count(), GST_CLOCK_TIME_NONE);
    std::this_thread::sleep_for(rate.capture(frame) + options.latency_ms * 1ms - true_time());
    gst_app_src_push_buffer(GST_APP_SRC(pipeline.element("lens")), buffer);
    // The frame that has just ended.
    if (!options.sound_to.empty() && frame > first)
      gst_app_src_push_buffer(GST_APP_SRC(pipeline.element("microphone")),
                              sound_of(options, first, frame - 1));
  }
}

}  // namespace
}  // namespace framelock::interop

int main(int argc, char** argv) try {
  framelock::interop::Options options;
  CLI::App app("A GStreamer camera for tests");
  app.add_option("NAME", options.name, "Drawn on the picture")->required();
  app.add_option("TO", options.to, "An address and port")->required();
  app.add_option("--encoding", options.encoding, "raw is 4:2:2 8-bit")
      ->check(CLI::IsMember({"jpeg", "raw", "h264"}));
  app.add_option("--timing", options.timing)->check(CLI::IsMember({"st2110", "ntp-64", "arrival"}));
  app.add_option("--proxy", options.proxy_to, "Where to send a second stream, in H.264");
  app.add_option("--sound", options.sound_to, "Where to send beeps and a tone, in L24/48000/2");
  app.add_option("--fps", options.fps);
  app.add_option("--mark", options.mark, "The barcode's first byte");
  app.add_option("--latency-ms", options.latency_ms, "From capture to encoding");
  CLI11_PARSE(app, argc, argv);
  options.rate = framelock::Rate::parse(options.fps).value();
  framelock::interop::run(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
