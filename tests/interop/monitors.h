// What stands downstream of a receiver in the tests.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "interop/barcode.h"
#include "interop/pipeline.h"
#include "io/child.h"
#include "io/loop.h"
#include "io/udp.h"
#include "time/rate.h"

namespace framelock::interop {

/// Decodes one layer with GStreamer, set up from the receiver's SDP file alone.
class GstMonitor {
 public:
  struct Seen {
    std::uint32_t timestamp = 0;  ///< Of the RTP that it came in.
    Barcode barcode;
  };

  GstMonitor(const std::filesystem::path& sdp, unsigned layer);
  ~GstMonitor() { pipeline_.stop(); }
  std::vector<Seen> seen() const;

 private:
  mutable std::mutex mutex_;
  std::uint32_t timestamp_ = 0;
  std::vector<Seen> seen_;
  Pipeline pipeline_;
};

/// Likewise for a sound level.
class GstSoundMonitor {
 public:
  using Heard = std::vector<std::pair<std::uint32_t, Buffer>>;  ///< Each packet's timestamp and samples.

  explicit GstSoundMonitor(const std::filesystem::path& sdp);
  ~GstSoundMonitor() { pipeline_.stop(); }
  const Heard& stop() {
    pipeline_.stop();
    return heard_;
  }

 private:
  std::uint32_t timestamp_ = 0;
  Heard heard_;
  Pipeline pipeline_;
};

/// Decodes every layer of an SDP file with ffmpeg.
class FfmpegMonitor {
 public:
  FfmpegMonitor(const std::filesystem::path& sdp, int layers, const Address& local);
  std::vector<Barcode> seen(int layer) const;

 private:
  std::filesystem::path sdp_;
  Child ffmpeg_;
};

/// An ST 2022-7 device: it passes on the first copy of each packet that comes to either of two legs.
class SeamlessSwitch {
 public:
  struct Counts {
    std::array<int, 2> packets{};
    int twins = 0;
    int unlike_twins = 0;             ///< They had one sequence number and different bytes.
    std::set<std::uint32_t> repeats;  ///< The timestamps of packets that were marked as one.
  };

  SeamlessSwitch(const std::array<Address, 2>& legs, std::vector<Address> onward);
  Counts counts() const;

 private:
  void take(int leg, Bytes datagram);

  std::array<UdpSocket, 2> legs_;
  std::vector<Address> onward_;
  ReceiveSpace space_;
  mutable std::mutex mutex_;
  std::map<std::pair<std::uint32_t, std::uint16_t>, std::uint64_t> hashes_;
  Counts counts_;
  Loop loop_;
};

}  // namespace framelock::interop
