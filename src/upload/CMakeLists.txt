add_layer(upload DEPENDS haul_base haul_congestion haul_mptcp haul_tls)
